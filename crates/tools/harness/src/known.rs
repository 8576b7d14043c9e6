//! Tests of known bugs that do not show in every run.

use anyhow::Result;

/// Passes a test that failed with these words, or did not fail. Any other failure is still one.
pub fn may_fail(words: &str, outcome: Result<()>) -> Result<()> {
    match outcome {
        Err(error) if format!("{error:#}").contains(words) => {
            println!("failed as expected: {error:#}");
            Ok(())
        }
        other => other,
    }
}

#[cfg(test)]
mod tests {
    use anyhow::anyhow;

    use super::*;

    #[test]
    fn only_the_stated_failure_passes() {
        assert!(may_fail("stale", Ok(())).is_ok());
        assert!(may_fail("stale", Err(anyhow!("a stale read").context("at the ship"))).is_ok());
        assert!(may_fail("stale", Err(anyhow!("a lost write"))).is_err());
    }
}
