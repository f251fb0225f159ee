# Showing where the time goes

## The problem

None of the product's metrics was a histogram. With each sink's syncs delayed by 100 ms, a call took 858 ms and `status` said "healthy".
Every study of a revoke's steps needed a patch that wrote stamps to files, and a script that joined them. The patch no longer applied after each rebuild of a tier.
