# Without Linux AIO, a front end could block its shard

- **Found by:** A review by a model.
- **Symptom:** By reading: after a failure of `io_setup` or `io_submit`, the gateway wrote to an eventfd that QEMU can make full and blocking.
- **Cause:** That write was the fallback, and a failed `io_setup` was cached for good.
- **Fix:** The fallback is deleted. A disk opens only once `io_setup` has succeeded, which each attempt repeats. A failed interrupt is repeated too.
- **Test:** `failure_of_aio_is_reported_without_a_write`.
- **Cost:** vhost-user needs a kernel with AIO.
