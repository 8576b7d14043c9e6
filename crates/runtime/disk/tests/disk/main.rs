//! A replica on real files.

mod damage;
mod formats;
mod reopen;
mod support;
