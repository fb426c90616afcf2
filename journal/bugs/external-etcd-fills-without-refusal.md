# An external etcd before 3.6 with a small quota filled without a refusal

- **Found by** an independent, model-run test of the operator's tools.
- **Showed** as etcd's `NOSPACE` alarm while traces were still acknowledged.
- **Cause.** Its status has no quota, and 2 GiB was assumed.
- **Fix.** A controller reads each member's quota from its `/metrics`, at the start and every 30 s, and uses the smallest.
- **Test.** `operator/external-etcd-fills-without-refusal`.
