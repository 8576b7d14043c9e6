# found/peers-4: a short script with undeclared keys always runs out of time

**Found by** a model tester, on 0.6.0.

**How it showed.** A sum over 2,000 hashes failed, and so did any script with a random key.

**Cause.** Keys that were not locked read as empty, so a script that failed on nil found one key a try. And each try drew other random numbers.

**Fix.** A try [glimpses](../keys-that-scripts-find.md) the real keys, and all tries have one seed.

**Test.** `scripts::found_keys::thousands_of_keys_that_lead_to_each_other_are_found_in_a_few_tries` in `session`.
