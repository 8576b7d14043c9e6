//! A replica on real files.

mod damage;
mod reopen;
mod support;
