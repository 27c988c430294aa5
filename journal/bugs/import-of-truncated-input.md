# An import succeeded although its input was truncated meanwhile

- **Found by** a model that tested the clients.
- **Symptom.** The command exited with 0, and the second half of the volume read as zeros.
- **Cause.** `SEEK_DATA` gives `ENXIO` both for a final hole and past the end of the file.
- **Fix.** Each read compares the file's size and modification time with those at its opening. A block device has no such evidence.
- **Test.** `cli::image_file::tests::input_that_is_truncated_while_it_is_read_is_an_error`.
- **Cost.** One `fstat` per chunk.
