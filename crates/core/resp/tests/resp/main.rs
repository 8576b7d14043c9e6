//! The codec's behaviour on exact bytes, and its decoders under random input.

mod fuzz;
mod replies;
mod requests;
