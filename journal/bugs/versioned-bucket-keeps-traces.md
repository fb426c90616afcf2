# A versioned bucket kept every trace

- **Found by** a model-run comparison of the code with Amazon's description of S3, and confirmed with MinIO.
- **Showed** as deleted objects that were still stored, so that neither retention erased tenants' data.
- **Cause.** A delete without a version ID only adds a marker.
- **Fix.** Once a response has had a version ID, a sweep deletes every version of a removed segment. Each sweep also erases hidden segments that the manifest can no longer list, which covers those of 0.3.0.
- **Rejected.** Always listing versions: some servers lack that call, and the documented permissions did not include it. Erasing every hidden object under the prefix: a new cluster would destroy the
  versions from which an operator can undo an accidental deletion.
- **Test.** `TestVersionedBucketKeepsNoRemovedFile`, `TestVersionedBucketKeepsOnlyTheSegmentsOfTheManifest`.
