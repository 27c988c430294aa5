# A viewer's long request target aborted the controller

- **Found by:** A review by a model.
- **Symptom:** A query by id with a target of 65,500 bytes ended the process.
- **Cause:** The id was replaced by the volume's longer name, and the result, above the limit of the crate `http`, was expected to parse.
- **Fix:** It is an `invalid_request`. A review of the controller's other assertions, indexes and recursions found none that an input reaches. It did find that a viewer's `GET` of the revocations could buffer a body of 64 MiB, which now only the `PUT` may.
- **Test:** `target_that_is_too_long_with_the_name_of_its_volume_is_refused`.
- **Cost:** None.
