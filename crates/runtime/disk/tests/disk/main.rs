//! A replica on real files.

mod damage;
mod formats;
mod large_keys;
mod mending;
mod reopen;
mod space;
mod support;
