# clients 1: an unconfirmed script's message is lost, and no subscriber is closed

**Fixed. Found by** a model, as tester.

**Showed as** a script that got `UNCERTAIN` at a leader that was cut off. Its write stood, and no subscriber got its message or an error.

**Cause.** Messages ride on the reply, which that error replaces. Only a lost answer counted as a loss of messages.

**Fix.** The publisher's cell counts that error as a loss too, wherever the script has run.

**Cost.** The subscribers that such a script may have published to are closed.

**Tests.** In `sessions`: `a_subscriber_is_closed_for_the_message_of_a_decision_…`.
