# S6: `sslrootcert` was ignored

## How it showed

Found by an independent model-run test of the documented limits. With `sslmode = 'require'`, a source and a sink logged in to a server
whose certificate that authority had not signed.

## Cause

Unlike libpq, pgjdbc verifies only in the modes `verify-ca` and `verify-full`.

## Fix

With `sslrootcert`, `require` and `prefer` become `verify-ca`.

## Cost

A connector with `sslrootcert` and the default mode no longer falls back to plaintext.

## Tests

`LoginTest`.
