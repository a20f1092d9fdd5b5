# W53: the same bug as W52

See [W52](W52-parameter-typed-by-later-use.md).
