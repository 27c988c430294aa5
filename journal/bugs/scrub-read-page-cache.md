# A scrub read the page cache

- **Found by** a model that read the journal's admitted defects.
- **Symptom.** By reading: a scrub reported a replica as intact while a stored page of its checksum table or index was corrupt.
- **Cause.** The scrub bypassed the engine's cache, but not the kernel's.
- **Fix.** Scrubs, and the repairs that they request, read those files with `O_DIRECT` through a descriptor of their own. `POSIX_FADV_DONTNEED` is only the fallback, since it keeps dirty pages and partly covered folios.
- **Test.** `page_cache::scrub_repairs_corruption_that_the_page_cache_hides` and `uncached_read_of_a_table_reaches_the_device_like_a_read_of_an_image`.
- **Cost.** Up to two more `open` calls and device reads for each scrub request. Not timed.
