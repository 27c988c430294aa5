# A `Content-Type` disabled the idempotency key, and its absence aborted the controller

- **Found by:** A tester (a model).
- **Symptom:** With `application/octet-stream`, a repeated `DELETE` erased a later volume of that name. Without that header, a keyed backup import was buffered whole, and the end of its connection aborted the controller.
- **Cause:** One layer recognized a stream by its route, and another by that header.
- **Fix:** Both call `has_streamed_body`, which tests the route. An import with a key is refused before its body is read, and a request body that cannot be read is an error.
- **Test:** `key_applies_whatever_the_content_type`, `upload_with_a_key_is_refused_before_its_body_arrives`.
- **Cost:** An import with a key used to ignore it, and now fails.
