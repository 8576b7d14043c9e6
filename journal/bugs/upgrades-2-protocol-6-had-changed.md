# upgrades-2: protocol 6 had changed since its release

**Fixed. Found by** reading the changes since 0.6.0.

**Showed as** messages and stored forms that differed from the release's under the same number: packed spans, a field in the middle of a forwarded request, stamps on messages,
a consumer group's progress, and more. The saved samples and the archives of 0.6.0 had been written by that later build, so their tests passed.

**Cause.** That work was done while 0.6.0 was still taken to be unreleased.

**Fix.** This is 0.7.0, with protocol 7. Changes that were only for speed are undone. The others are appended variants that wait for `MESH UPGRADE FINISH`.
The archives are written by the release's own program. It has no code for samples, so those of protocol 6 come from this build, after its types had been compared with the release's.

**Cost.** Lists of spans and vouchers take as many bytes as in 0.6.0 again. A return now takes up to about 300 bytes for each held tag, where it took under 250.
So the bound of `metered::a_return_with_one_write_…` went from 250 to 350, after it had failed. A ship that attaches twice took 380 even with packed spans.

**Tests.** `releases_in_the_dark::`, and the ignored `last_release::`, which needs the release's program.
