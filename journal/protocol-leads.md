# Two leads that showed no bug

A model raised both by reading the code. The arguments are model-labelled.

| lead | result |
| --- | --- |
| A sealed `majority` volume needs only one member for a proof, so it may drop an inherited write that a read has returned | An owner seals only its own head, with an empty window, so no member has a later write to inherit. A temporary assertion of that held in the scenarios and in 9,000 seeds, 3,000 of them with `--profile majority` |
| `begin_resync` removes overwritten blocks from the exact conflicts, but not from the possible ones | A target keeps a possibly conflicting block only if the bitmaps prove its copy current, and that copy then includes the overwrite. This is by reading alone |
