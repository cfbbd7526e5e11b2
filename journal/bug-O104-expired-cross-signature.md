# O104: a renewed chain with an expired cross-signature is not loaded

**Open. Found by** a model-run tester, on 0.4.0.

**Symptom.** A running gateway keeps its previous certificate, although clients that trust the new root accept the chain. Only its log says so, and the health stays ok. A restart loads the chain.

**Suspected cause.** `compute_validity` intersects the periods of all certificates in the file, also of those that no client needs. The status gets only the validity of the chain in use, and no refusal.

**Test.** `test_chain_with_an_expired_cross_signature_is_loaded` is an expected failure.
