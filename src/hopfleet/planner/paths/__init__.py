"""From last hops to paths: classes, trees, links and branches."""
