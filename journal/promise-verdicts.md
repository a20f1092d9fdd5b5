# Verdicts on the weakened promises, contradictions and caveats of 0.2.0

An independent model-run review of 0.2.0's manual listed promises that had become weaker (X), contradictions (D), and caveats behind which data can be lost, wrong or leaked (C).
The verdicts are model-labelled and rest on reading, unless they name a bug, whose own file reports runs.

## Fixed in the product

| Items | Bug |
|---|---|
| X1, and the defaults of C10 | W413, W527 |
| D1, C3 | L416 |
| D3, X9, the disk snapshots of C4 | L420. A snapshot of the disks must still start within the deletion delay, because the original cannot know of it. |
| D4, for the order of elements | W419 |
| D22, for sinks | H417 |
| D23 and C26, for `auto` | S403 |
| C6 | L415 |
| C11, for the reserve | R281 |
| C17, for `TRUNCATE` | W423 |
| C21 and D6, for a restored upstream | L417 |
| C22 | W417, W418 |
| C28, for producer ids | S402 |

## Stale text, now corrected

D2, D5, D6 (the causes of `cursor_expired`), D7, D10, D12 (tables only), D13 to D18, D24 and D25.

## Still short of the promise, and listed as known issues

| Items | Known issue |
|---|---|
| X3, D12 | R6, R46, R226, R422, T2 |
| X5, X7, D11 | R4, R16, R175, R201, R503 |
| X12, and the hidden errors of D4 | R27, R93, R106, R142, H43 |
| X14, X22, D18, D19 | R17, R330, R345, R2, R38, R64, H22a |
| X15 | H21, H60, H132 |
| X16 | R103 |
| X18, X19 | R37, R74, R680 |
| X8, C15 | W24 |
| D9 | R199 in [open-leads.md](open-leads.md), for the comparison. That a restore can end after the last seal is inherent: the original never published those timestamps. |
| D20 | None: keyed state beyond memory is a missing feature, and docs/storage.md says so. |

## Inherent, or the stated contract

| Items | Why |
|---|---|
| X2, X4, X6, X24 | The interface changed on purpose: epochs, cursors that name their history, and pools. |
| X10 | A shorter retention deletes at a bounded rate, and the statement returns when it holds. |
| X11, X21, C23, C25 | Access follows PostgreSQL, or errs towards refusal. A gateway that is cut off cannot learn of a `REVOKE`. |
| X13, X23 | Limits and the failure model, each with a clear refusal. |
| X17, D23 | Release 0.1.0 wrote the plaintext, and deleted blocks of a disk cannot be wiped from inside. |
| X20 | Only the user can say that lowering a position is safe. |
| D8, C8 | A block-level clone at the same path cannot be told from its original. A promotion takes the connectors over by definition. |
| D21, C2 | An asynchronous standby trails; `min_timestamp` and `archive-synchronous` remove both effects. |
| C1, C5, C9, C20, C24, C27 | The failure model, and what the operator configures. |
| C7, C12, C13, C14, C16, C19 | The stated semantics of retentions, change streams, requests without an identity, isolation levels and Kafka. |
| C18, the rest of C17 | The outside system hides the fact, so the source refuses until the user confirms it. |
