# A deletion of a snapshot could succeed on an unconfirmed list

**Found by** a model that read the code.

**Symptom.** Not observed. A rebuild removes the request and may leave an empty list, which `snapshot delete` took for its result.

**Cause.** The command required a list without the snapshot, but not one that a writable owner had published.

**Fix.** A list that is unconfirmed or provisional, and lacks the snapshot, answers no deletion.

**Tests.** `deletion_is_answered_only_by_the_list_of_a_writable_owner`.

**Cost.** None.
