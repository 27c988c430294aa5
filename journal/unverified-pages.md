# Three snapshot seeds at `58f2cf2`

| seed | cause | correction |
| --- | --- | --- |
| 10012831 | An update could not verify a table page, which kept only the last merge's digest. A later checkpoint rebuilt it from the image, but stored only rebuilt pages with a current digest before it overwrote their blocks. A power loss then lost the page's checksums | The checkpoint stores such a page too, as of the last merge |
| 10142302 | The check required every block of a lost range to be unreadable, but the record merges runs beyond 32 extents | A read may succeed only where `cover_runs` can have closed a gap |
| 10018012 | One member could read four lost blocks again after later writes, with the correct content. The owner had not yet retried them | If a reported block is readable, a scrub must reduce the count of lost blocks, and the member is checked again |
