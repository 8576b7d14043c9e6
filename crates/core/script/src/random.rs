//! `math.random`. Lua's own shares C's generator among all threads, and nothing seeds that.
//!
//! It is POSIX's `lrand48`, as in Redis, so a script that sets a seed draws the same numbers here.

use mlua::{Error, Lua, Result, Variadic};

const STATE_MASK: u64 = (1 << 48) - 1;
const DRAW_MAX: u64 = (1 << 31) - 1;

/// The running script's generator.
pub(crate) struct Generator(pub u64);

/// The next number from 0 up to, but not including, 1.
fn fraction(lua: &Lua) -> f64 {
    let mut generator = lua.app_data_mut::<Generator>().expect("each run has a generator");
    generator.0 = generator.0.wrapping_mul(0x5_DEEC_E66D).wrapping_add(11) & STATE_MASK;
    ((generator.0 >> 17) % DRAW_MAX) as f64 / DRAW_MAX as f64
}

pub(crate) fn draw(lua: &Lua, bounds: Variadic<f64>) -> Result<f64> {
    let (low, high) = match bounds[..] {
        [] => return Ok(fraction(lua)),
        [high] => (1.0, high.trunc()),
        [low, high] => (low.trunc(), high.trunc()),
        _ => return Err(Error::runtime("wrong number of arguments")),
    };
    match low <= high && (high - low).is_finite() {
        true => Ok((fraction(lua) * (high - low + 1.0)).floor() + low),
        false => Err(Error::runtime(format!("bad argument #{} to 'random' (interval is empty)", bounds.len()))),
    }
}

pub(crate) fn seed(lua: &Lua, seed: f64) -> Result<()> {
    lua.set_app_data(Generator(u64::from(seed as i64 as u32) << 16 | 0x330E));
    Ok(())
}
