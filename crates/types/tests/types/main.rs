//! Tests of the data types through their commands.

#![cfg(test)]

mod bad_input;
mod collections;
mod expiry;
mod histories;
mod merges;
mod script;
mod valkey;
