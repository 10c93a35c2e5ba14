# 447. A recovery gives up running servers that have the wrong certificates

**Fixed.** The model that found [bug 413](413-recovery-gives-up-the-old-release.md) expected it.

**How it showed.** One cell's servers ran with certificates of another authority. `huddle recover` called the cell lost, and offered the plan.

**Cause.** The tool took a failed handshake for silence. No other server could hear them either, so nothing showed that they ran.

**Fix.** It makes no plan while anything refuses it at an address that it asks, be it for a certificate, a password or the lack of TLS. A server that names another cluster still counts as absent, since it may have taken over the address.

**Test.** `salvages/recovery_gives_up_servers_with_other_certificates` in `checks/finds`.

**Cost.** If a stranger has taken over a lost server's address, a recovery needs `--strangers`. A seed that is a data port is now an error.
