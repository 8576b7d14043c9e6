//! A replica on real files.

mod damage;
mod formats;
mod mending;
mod reopen;
mod support;
