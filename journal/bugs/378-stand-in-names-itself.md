# 378. A script that follows a short chain of undeclared keys always fails

**Fixed.** A model testing the fix of bug 322 found it. That fix caused it, and no release had it.

**How it showed.** A script walked ten parent links in JSON of 15 KB, and always got `UNAVAILABLE`.

**Cause.** A missing key's stand-in was the record that had named it, so it named itself. Most of the script's runs then went round 8,192 times.

**Fix.** A run ends once it has used stand-ins 16 times without coming to a new key. A trial that finds few keys isn't followed by another until the count of runs has doubled.

**Test.** `a_stand_in_that_names_itself_soon_ends_its_run`, and the case `connectors/short_chain_of_keys_never_ends`.
