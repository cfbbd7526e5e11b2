# O104: a renewed chain with an expired cross-signature was not loaded

**Found by** a model-run tester, on 0.4.0.

**Symptom.** A running gateway kept its previous certificate, although clients that trust the new root accept the chain. Only its log said so, and the health stayed ok.

**Cause.** `compute_validity` intersected the periods of all certificates in the file, also of those that no client needs. The status got no refusal.

**Fix.** Only the certificates below the first root that the machine trusts count, for the reload and for the status. Each refused reload is in `CERTIFICATE_EXPIRING`, with its reason.

**What no gateway can decide.** If the machine does not trust the root, its expired cross-signature has the same fields as an expired intermediate: an authority's certificate that signs the server's, and is signed by
an unknown one. Loading the latter would fail every client, whereas a refusal fails none and now raises an alert. So that case is refused, and the message says to remove a cross-signature. Likewise, a renewal that omits a new
private intermediate has the same bytes as one from a new private root, and is loaded.

**Test.** `test_chain_with_an_expired_cross_signature_is_loaded_or_reported`. Its predecessor, an expected failure, demanded the load without a trusted root; that case now asserts the alert.

**Cost.** A load of a chain with several certificates reads the machine's trust store.
