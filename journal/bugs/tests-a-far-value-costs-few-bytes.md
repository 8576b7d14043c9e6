# A test of far reads can take ten minutes

**Open, and not traced.** `forwarding::most_values_that_cross_a_far_link_…` reads until its link has carried 6 MB. In one run, 35,000 replies cost only 85 bytes each, and none was `BEHIND`. We ended it after nine minutes, at 5.3 MB.

The link's compression probably remembered the repeated value. Three of six more runs were slow too, and their replies had the value's full length.
