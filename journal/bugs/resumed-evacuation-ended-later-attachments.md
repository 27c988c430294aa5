# A resumed evacuation ended attachments that followed its first attempt

- **Found by** a review by a model.
- **Symptom.** The controller crashed during `gateway evacuate`, a volume was attached to that gateway, and the repetition with the same key ended that attachment.
- **Cause.** The request's record did not list the attachments that its first attempt had found.
- **Fix.** It lists them in the field that the detachment of a snapshot uses, so no format changes. A marker ends the list, because a controller of 0.2.0 leaves it empty, and that must not spare every client.
  A repetition skips a volume only if all its attachments on the gateway are later ones, and its list is committed and confirmed. In any doubt it evacuates, since an evacuation is a fence.
- **Test.** `resumed_evacuation_spares_an_attachment_that_followed_its_first_attempt`.
- **Cost.** Nine bytes for each attachment, until the request ends.
